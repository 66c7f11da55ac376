module swell

go 1.24
