# For a second after an address moved, the server before was vouched for

**Found by** the check of halts, which compares each included row with the setting that served it.

**How it showed.** A proxy moved to a Valkey on control. The app's new connections followed at once, and 26 of its rows were included as treatment.

**Cause.** The agent connects anew once a second, and the readings between vouched like any other.

**Fix.** What those readings show is held, and the watermark with it, until a new connection has led to the same instance. Otherwise it is dropped.
To connect for each reading was rejected, since that is ten TLS handshakes a second.

**Cost.** For a cache that is not reached directly on its own machine, a seal can come a second later, and a failed reading excludes up to a second more.
An address that moves away and back within that second still goes unseen.

**Test.** `test_readings_over_an_old_connection_vouch_once_a_new_one_has_led_to_their_server`, and the one after it.
