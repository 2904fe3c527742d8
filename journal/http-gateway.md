# The HTTP gateway
