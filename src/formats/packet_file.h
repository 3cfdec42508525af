// The packets of a pcap or pcapng file, as their links carried them.
#pragma once

#include <functional>

#include "base/bytes.h"
#include "freezeframe/error.h"
#include "freezeframe/time.h"

namespace freezeframe::formats {

// By its first word alone, so that a damaged capture is refused as one.
bool is_packet_capture(ByteSpan file);

// A packet that has no time, or one past the year 2106, is given that of 1970.
using EachPacket = std::function<void(int link_type, ByteSpan frame, Instant captured)>;

// Fails, naming the packet, if the file is damaged.
Result<> read_packets(ByteSpan file, const EachPacket& each);

}  // namespace freezeframe::formats
