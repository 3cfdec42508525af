// The TCP and UDP payloads in a pcap or pcapng file.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "freezeframe/error.h"
#include "freezeframe/records.h"

namespace freezeframe::formats {

// What a link's frame carries, inside any tags of VLANs or HSR.
struct LinkFrame {
  std::uint16_t type = 0;    // Its EtherType.
  std::uint64_t sender = 0;  // Its MAC address, if the link has those.
  ByteSpan bytes;
  std::uint64_t destination = 0;  // Likewise, but only on Ethernet.
};

constexpr int ethernet_link = 1;

// Nothing if the link is of a kind that is not known.
std::optional<LinkFrame> open_link(int link_type, ByteSpan frame);

// Some bytes of one direction of one conversation.
struct Payload {
  std::size_t flow = 0;     // Counts from zero. Each TCP connection has its own.
  std::string_view sender;  // Its IP address, as text.
  std::uint16_t port = 0;   // The sender's.
  bool is_udp = false;
  ByteSpan bytes;
  bool ends = false;       // What follows does not continue these bytes.
  std::uint64_t lost = 0;  // Bytes after these that were sent, but are not in the file.
};

// Gives each flow's bytes in order: fragments and TCP are put back together, less what was sent
// twice. It knows Ethernet with VLANs or HSR, Linux's cooked captures, loopback and bare IP, of
// versions 4 and 6. Fails, naming the packet, if the file is damaged. Gives notes on the rest.
Result<std::vector<std::string>> read_payloads(ByteSpan file,
                                               const std::function<void(const Payload&)>& each);

}  // namespace freezeframe::formats
