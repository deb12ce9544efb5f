module switchback

go 1.22
