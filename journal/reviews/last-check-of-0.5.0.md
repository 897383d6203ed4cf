# The last check
