"""Real servers, and the ways to harm them. It judges nothing: `scenarios` and `promise_check` do, apart."""
