"""Each state and each sentence, worked out once for the command line and the page. Keep it light."""
