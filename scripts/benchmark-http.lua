-- The requests of scripts/benchmark-http. Arguments: a run's name, and the payments in one request.
local ffi = require("ffi")
ffi.cdef([[
  typedef struct { long seconds; long nanoseconds; } timespec;
  int clock_gettime(int clock, timespec *time);
]])
local CLOCK_MONOTONIC = 1
local ACCOUNT_COUNT = 1000
local MAXIMUM_DELAY_MILLIS = 100
local BUCKET_MICROS = 100
local BUCKET_COUNT = 10000
local now = ffi.new("timespec")
local threads = {}
local prefix, payment_count, sequence

local function get_micros()
  ffi.C.clock_gettime(CLOCK_MONOTONIC, now)
  return tonumber(now.seconds) * 1e6 + math.floor(tonumber(now.nanoseconds) / 1e3)
end

-- A few debit accounts are far busier than the rest.
local function format_payment(key)
  local function draw(bits) return math.random(0, 2 ^ bits - 1) end
  return string.format(
    '{"key":"%s","debit_account":"0:%d","credit_account":"%d:%d","amount":"1","currency":"USD",'
      .. '"reference":"%07x%07x%07x%07x%04x","created_at":"%s"}',
    key, math.floor(ACCOUNT_COUNT * math.random() ^ 4), math.random(3),
    math.random(0, ACCOUNT_COUNT - 1), draw(28), draw(28), draw(28), draw(28), draw(16),
    os.date("!%Y-%m-%dT%H:%M:%SZ"))
end

function setup(thread)
  table.insert(threads, thread)
  thread:set("thread_index", #threads)
end

function init(arguments)
  prefix, payment_count, sequence = arguments[1] .. thread_index, tonumber(arguments[2]), 0
  applied_count, other_count, added_buckets = 0, 0, {}
  math.randomseed(get_micros() + thread_index)
end

-- Without a random pause, the connections that one block answers would send at the same instant.
function delay()
  return math.random(0, MAXIMUM_DELAY_MILLIS)
end

-- A key ends with the time of its request, which the response repeats.
function request()
  sequence = sequence + 1
  if payment_count == 1 then
    local key = string.format("%s-%d-%d", prefix, sequence, get_micros())
    return wrk.format("PUT", "/v1/payments/" .. key, nil, format_payment(key))
  end
  local payments = {}
  for index = 1, payment_count do
    payments[index] = format_payment(string.format("%s-%d-%d", prefix, sequence, index))
  end
  return wrk.format("POST", "/v1/payments", nil, "[" .. table.concat(payments, ",") .. "]")
end

-- The added latency is the request's latency minus its time in the client library.
function response(status, headers, body)
  local end_micros = get_micros()
  local _, count = body:gsub('"outcome":"APPLIED","finality":"FINAL"', "")
  applied_count = applied_count + count
  other_count = other_count + payment_count - count
  if status == 200 and payment_count == 1 then
    local log_micros = 1e3 * headers["Server-Timing"]:match("dur=(.*)")
    local added_micros = end_micros - body:match('^{"key":"[^"]*-(%d+)"') - log_micros
    local bucket = math.min(math.ceil(added_micros / BUCKET_MICROS), BUCKET_COUNT)
    added_buckets[bucket] = (added_buckets[bucket] or 0) + 1
  end
end

function done(summary, latency)
  local applied, other, buckets = 0, 0, {}
  for _, thread in ipairs(threads) do
    applied, other = applied + thread:get("applied_count"), other + thread:get("other_count")
    for bucket, count in pairs(thread:get("added_buckets")) do
      buckets[bucket] = (buckets[bucket] or 0) + count
    end
  end
  local function find_added_millis(fraction)
    local count = 0
    for bucket = 0, BUCKET_COUNT do
      count = count + (buckets[bucket] or 0)
      if count >= fraction * applied then return bucket * BUCKET_MICROS / 1e3 end
    end
  end
  local errors = summary.errors
  io.write(string.format(
    "%.0f final payments/s, %d not applied, %d socket errors, latency p50 %.0f p99 %.0f ms",
    applied / summary.duration * 1e6, other, errors.connect + errors.read + errors.write,
    latency:percentile(50) / 1e3, latency:percentile(99) / 1e3))
  if next(buckets) then
    io.write(string.format(", added p50 %.1f p99 %.1f ms", find_added_millis(0.5), find_added_millis(0.99)))
  end
  io.write("\n")
end
