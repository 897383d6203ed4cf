# Independent test of the checked mode
