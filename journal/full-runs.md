# The full runs of CI for 0.7.0
