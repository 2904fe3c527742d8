/* Forwards to the PKCS#11 module MODULE. Each file in DIRECTORY turns on the fault of its name. */
#include <dlfcn.h>
#include <string.h>
#include <unistd.h>

#define HAS_FAULT(name) (access(DIRECTORY "/" name, F_OK) == 0)

typedef unsigned long ulong;
typedef ulong (*function)(ulong, ulong, ulong, ulong);

enum { GET_SLOT_LIST = 5, GET_TOKEN_INFO = 7, LOGIN = 19, ENTRY_COUNT = 69 };
enum { OTHER_SLOT = 9999, PIN_LOCKED = 0xa4, TOKEN_NOT_RECOGNIZED = 0xe1 };

static function original[ENTRY_COUNT], wrapped[ENTRY_COUNT];

static ulong list_slots(ulong is_present, ulong slots, ulong slot_count, ulong unused) {
  ulong result = original[GET_SLOT_LIST](is_present, slots, slot_count, unused);
  if (result == 0 && HAS_FAULT("unrecognized-slot")) {
    ((ulong *)slots)[(*(ulong *)slot_count)++] = OTHER_SLOT;
  }
  return result;
}

static ulong describe_token(ulong slot, ulong info, ulong third, ulong fourth) {
  return slot == OTHER_SLOT ? TOKEN_NOT_RECOGNIZED
                            : original[GET_TOKEN_INFO](slot, info, third, fourth);
}

static ulong log_in(ulong session, ulong user_type, ulong pin, ulong length) {
  return HAS_FAULT("pin-locked") ? PIN_LOCKED : original[LOGIN](session, user_type, pin, length);
}

ulong C_GetFunctionList(void **list) {
  ulong result = ((ulong(*)(void **))dlsym(dlopen(MODULE, RTLD_NOW), "C_GetFunctionList"))(list);
  memcpy(original, *list, sizeof original);
  memcpy(wrapped, *list, sizeof wrapped);
  wrapped[GET_SLOT_LIST] = list_slots;
  wrapped[GET_TOKEN_INFO] = describe_token;
  wrapped[LOGIN] = log_in;
  *list = wrapped;
  return result;
}
