module fares

go 1.22

require switchback v0.0.0

replace switchback => ../../clients/go
