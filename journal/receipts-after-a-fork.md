# Receipts after a fork
