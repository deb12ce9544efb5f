"""The JSON of the HTTP API, for servers and commands alike. Commands import it, so keep it light."""
