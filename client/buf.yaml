version: v2
modules:
  - path: src/main/proto
lint:
  use:
    - STANDARD
  # These rules would rename messages and enum values that released gateways use.
  except:
    - ENUM_ZERO_VALUE_SUFFIX
    - RPC_REQUEST_STANDARD_NAME
    - RPC_RESPONSE_STANDARD_NAME
