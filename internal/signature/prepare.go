package signature

// Prepare builds the tables that every check needs. The first check would take that time, and pass for slow cores.
func Prepare() {
	baseTables()
	known()
}
