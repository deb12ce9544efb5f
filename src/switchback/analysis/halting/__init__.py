"""The rules that halt an experiment by themselves. They read unsealed blocks, and show no numbers."""
