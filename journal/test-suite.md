# Running the test suite side by side
