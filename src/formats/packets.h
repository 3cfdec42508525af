// The TCP and UDP payloads in a pcap or pcapng file.
#pragma once

#include <functional>
#include <string>

#include "freezeframe/error.h"
#include "freezeframe/records.h"

namespace freezeframe::formats {

bool is_packet_capture(ByteSpan file);

// Some bytes of one direction of one conversation.
struct Payload {
  std::size_t flow = 0;     // Counts from zero.
  std::string_view sender;  // The bytes of its IP address, in the file.
  ByteSpan bytes;
  bool ends = false;  // What follows does not continue these bytes.
};

// Gives each flow's bytes in order: TCP is put back together, less what was sent twice. It knows
// Ethernet with VLANs, Linux's cooked captures, loopback and bare IP, of versions 4 and 6. Fails,
// naming the packet, if the file is damaged.
Result<> read_payloads(ByteSpan file, const std::function<void(const Payload&)>& each);

}  // namespace freezeframe::formats
