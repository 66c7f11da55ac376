module goreader
go 1.24
require swell v0.0.0
replace swell => ../../../../../clients/go
