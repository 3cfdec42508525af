#include "formats/packets.h"

#include <arpa/inet.h>
#include <pcap/pcap.h>

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>
#include <map>
#include <optional>
#include <set>

#include "base/fail.h"
#include "formats/characters.h"
#include "formats/packet_file.h"

namespace freezeframe::formats {
namespace {

using boost::endian::load_big_u16;
using boost::endian::load_big_u32;

// Segments that may wait for an earlier one, before that is taken to be missing from the capture.
constexpr std::size_t early_segments_max = 4096;

constexpr std::int64_t window_usual = 1 << 20;

// A packet says its own version too, so a link that has no EtherType may give either.
constexpr std::uint16_t ip4_type = 0x0800;
constexpr std::uint16_t ip6_type = 0x86DD;

static_assert(ethernet_link == DLT_EN10MB);
constexpr int raw_in_files = 101;  // libpcap turns it into DLT_RAW.

ByteSpan after(ByteSpan bytes, std::size_t size) {
  return bytes.subspan(std::min(size, bytes.size()));
}
ByteSpan up_to(ByteSpan bytes, std::size_t size) {
  return bytes.first(std::min(size, bytes.size()));
}

// What an IP packet carries. Only `bytes` of its `size` may have been captured.
struct Carried {
  std::string_view addresses;  // The sender's, then the receiver's.
  std::uint8_t protocol = 0;
  ByteSpan bytes;
  std::size_t size = 0;

  void skip(std::size_t header) {
    bytes = after(bytes, header);
    size -= std::min(size, header);
  }
};

// Takes packets apart, and puts each flow's bytes in order.
class Flows {
 public:
  // `disordered` is what an earlier pass over the file found, and is added to.
  Flows(const std::function<void(const Payload&)>& each, std::size_t file_size,
        std::set<std::size_t>& disordered)
      : each_(each),
        reach_(static_cast<std::int64_t>(file_size) + window_usual),
        disordered_(disordered) {}

  // A length of zero means that the network card was to cut the packet up.
  void take_ip(ByteSpan packet) {
    if (packet.size() >= 20 && packet[0] >> 4 == 4) {
      const std::size_t length = load_big_u16(&packet[2]);
      const std::size_t size = length == 0 ? packet.size() : length;
      Carried carried{as_text(packet.subspan(12, 8)), packet[9], up_to(packet, size), size};
      carried.skip(std::size_t{4} * (packet[0] & 0x0F));
      const unsigned fragment = load_big_u16(&packet[6]);
      take_fragment(carried, load_big_u16(&packet[4]), std::size_t{8} * (fragment & 0x1FFF),
                    (fragment & 0x2000) == 0);
    } else if (packet.size() >= 40 && packet[0] >> 4 == 6) {
      const std::size_t length = load_big_u16(&packet[4]);
      const std::size_t size = length == 0 ? packet.size() - 40 : length;
      take_carried(
          {as_text(packet.subspan(8, 32)), packet[6], up_to(after(packet, 40), size), size});
    }
  }

  void finish() {
    while (!datagrams_.empty()) give_up(datagrams_.begin());
    for (auto& [key, flow] : flows_) close(flow);
  }

 private:
  // Positions are sequence numbers that never wrap.
  struct Flow {
    std::size_t number = 0;
    std::string sender;
    std::uint16_t port = 0;
    bool is_udp = false;
    std::optional<std::int64_t> last;  // Of the latest segment.
    std::int64_t least = 0;
    bool opened = false;  // A SYN has said that the least is the first.
    std::optional<std::int64_t> next;
    std::int64_t skipped_to = 0;  // Bytes before this were not waited for.
    std::multimap<std::int64_t, Bytes> early;
  };

  struct Datagram {
    std::map<std::size_t, Bytes> pieces;  // By offset.
    std::size_t bytes = 0;
    std::optional<std::size_t> size;
  };

  using Datagrams = std::map<std::tuple<std::string, std::uint8_t, std::uint32_t>, Datagram>;

  // Passes IPv6's extension headers.
  void take_carried(Carried carried) {
    while (carried.bytes.size() >= 8) {
      const ByteSpan header = carried.bytes;
      const std::uint8_t kind = std::exchange(carried.protocol, header[0]);
      if (kind == IPPROTO_TCP || kind == IPPROTO_UDP) {
        carried.protocol = kind;
        return take_segment(carried);
      }
      if (kind == IPPROTO_FRAGMENT) {
        carried.skip(8);
        const unsigned place = load_big_u16(&header[2]);
        if (place == 0) continue;
        if (carried.protocol == IPPROTO_FRAGMENT) return;
        return take_fragment(carried, load_big_u32(&header[4]), place & 0xFFF8, (place & 1) == 0);
      }
      if (kind == IPPROTO_AH) {
        carried.skip(4 * (std::size_t{header[1]} + 2));
      } else if (kind == IPPROTO_HOPOPTS || kind == IPPROTO_ROUTING || kind == IPPROTO_DSTOPTS) {
        carried.skip(8 * (std::size_t{header[1]} + 1));
      } else {
        return;
      }
    }
  }

  // A configuration frame is often larger than one packet.
  void take_fragment(Carried carried, std::uint32_t id, std::size_t offset, bool last) {
    if (offset == 0 && last) return take_carried(carried);
    const Datagrams::key_type key(carried.addresses, carried.protocol, id);
    auto entry = datagrams_.try_emplace(key).first;
    if (const auto known = entry->second.pieces.find(offset); known != entry->second.pieces.end()) {
      if (std::ranges::equal(known->second, carried.bytes)) return;
      give_up(entry);  // The id has come round again.
      entry = datagrams_.try_emplace(key).first;
    }
    Datagram& datagram = entry->second;
    datagram.pieces[offset].assign(carried.bytes.begin(), carried.bytes.end());
    datagram.bytes += carried.bytes.size();
    if (last) datagram.size = offset + carried.size;
    if (datagram.bytes != datagram.size) return;
    Bytes whole;
    for (const auto& [start, piece] : datagram.pieces)
      whole.insert(whole.end(), piece.begin(), piece.end());
    datagrams_.erase(entry);
    take_carried({carried.addresses, carried.protocol, whole, whole.size()});
  }

  // Its first piece, if that came, shows whose flow has lost it.
  void give_up(Datagrams::iterator entry) {
    const auto taken = datagrams_.extract(entry);
    const auto& [addresses, protocol, id] = taken.key();
    const auto& [offset, first] = *taken.mapped().pieces.begin();
    if (offset == 0 && protocol == IPPROTO_UDP && first.size() >= 8)
      take_segment({addresses, protocol, first, load_big_u16(&first[4])});
  }

  Flow& flow_of(const Carried& segment) {
    const auto [found, added] = flows_.try_emplace(
        {std::string(segment.addresses), segment.protocol, load_big_u32(segment.bytes.data())});
    if (added) {
      std::array<char, INET6_ADDRSTRLEN> text{};
      inet_ntop(segment.addresses.size() == 8 ? AF_INET : AF_INET6, segment.addresses.data(),
                text.data(), text.size());
      found->second = {flow_count_++, text.data(), load_big_u16(segment.bytes.data()),
                       segment.protocol == IPPROTO_UDP};
    }
    return found->second;
  }

  void take_segment(const Carried& carried) {
    const ByteSpan segment = carried.bytes;
    if (carried.protocol == IPPROTO_UDP) {
      return give(flow_of(carried), after(segment, 8), true,
                  carried.size - std::min(carried.size, segment.size()));
    }
    if (segment.size() < 20) return;
    Flow& flow = flow_of(carried);
    const bool syn = (segment[13] & 0x02) != 0;
    const ByteSpan bytes = after(segment, 4 * (segment[12] >> 4));
    if (bytes.empty() && !syn) return;
    const std::int64_t position = place(flow, load_big_u32(&segment[4]) + (syn ? 1 : 0), syn);
    flow.early.emplace(position, Bytes(bytes.begin(), bytes.end()));
    if (flow.next && position < flow.skipped_to) disordered_.insert(flow.number);
    if (!disordered_.contains(flow.number)) drain(flow, early_segments_max);
  }

  // The parts of a capture may be out of order, so only a far jump begins another connection.
  std::int64_t place(Flow& flow, std::uint32_t sequence, bool syn) {
    const std::int64_t last = flow.last.value_or(sequence);
    const std::int64_t position =
        last + static_cast<std::int32_t>(sequence - static_cast<std::uint32_t>(last));
    const bool starts_again = syn && (flow.opened ? position != flow.least : position > flow.least);
    if (flow.last && (starts_again || position < flow.least - reach_)) {
      close(flow);
      flow = {flow_count_++, flow.sender, flow.port};
    }
    flow.least = flow.last ? std::min(flow.least, position) : position;
    flow.last = position;
    flow.opened = flow.opened || syn;
    return position;
  }

  void drain(Flow& flow, std::size_t kept_max) {
    for (; !flow.early.empty(); flow.early.erase(flow.early.begin())) {
      const auto& [position, bytes] = *flow.early.begin();
      std::int64_t next = flow.next.value_or(position);
      if (position > next) {
        if (flow.early.size() <= kept_max) return;
        give(flow, {}, true, position - next);
      }
      if (position > next || !flow.next) flow.skipped_to = next = position;
      const ByteSpan fresh = after(bytes, next - position);
      flow.next = next + fresh.size();
      give(flow, fresh, false);
    }
  }

  void close(Flow& flow) {
    drain(flow, 0);
    give(flow, {}, true);
  }

  void give(const Flow& flow, ByteSpan bytes, bool ends, std::uint64_t lost = 0) {
    if (each_) each_({flow.number, flow.sender, flow.port, flow.is_udp, bytes, ends, lost});
  }

  const std::function<void(const Payload&)>& each_;
  std::int64_t reach_;
  std::set<std::size_t>& disordered_;  // Flows with bytes that come after their turn has passed.
  std::size_t flow_count_ = 0;
  std::map<std::tuple<std::string, std::uint8_t, std::uint32_t>, Flow> flows_;
  Datagrams datagrams_;
};

}  // namespace

std::optional<LinkFrame> open_link(int link_type, ByteSpan frame) {
  std::size_t type_at = 12;
  std::size_t sender_at = 6;
  std::size_t size = 14;
  switch (link_type) {
    case DLT_NULL:
    case DLT_LOOP:
      return LinkFrame{ip4_type, 0, after(frame, 4)};
    case DLT_RAW:
    case raw_in_files:
    case DLT_IPV4:
    case DLT_IPV6:
      return LinkFrame{ip4_type, 0, frame};
    case DLT_LINUX_SLL:
      type_at = 14;
      size = 16;
      break;
    case DLT_LINUX_SLL2:
      type_at = 0;
      sender_at = 12;
      size = 20;
      break;
    case DLT_EN10MB:
      break;
    default:
      return std::nullopt;
  }
  for (; size <= frame.size(); type_at = size - 2) {
    const std::uint16_t type = load_big_u16(&frame[type_at]);
    const bool vlan = type == 0x8100 || type == 0x88A8 || type == 0x9100;
    if (!vlan && type != 0x892F)  // That is the tag of HSR, a substation's ring.
      return LinkFrame{type, boost::endian::load_big_u48(&frame[sender_at]), after(frame, size),
                       link_type == DLT_EN10MB ? boost::endian::load_big_u48(frame.data()) : 0};
    size += vlan ? 4 : 6;
  }
  return LinkFrame();
}

Result<std::vector<std::string>> read_payloads(ByteSpan file,
                                               const std::function<void(const Payload&)>& each) {
  std::set<std::size_t> disordered;
  std::map<int, std::uint64_t> unknown;  // By link type.
  for (const auto& listener : {std::function<void(const Payload&)>(), each}) {
    Flows flows(listener, file.size(), disordered);
    unknown.clear();
    TRY(read_packets(file, [&](int link_type, ByteSpan bytes, Instant) {
      const std::optional<LinkFrame> frame = open_link(link_type, bytes);
      if (!frame) return void(++unknown[link_type]);
      if (frame->type == ip4_type || frame->type == ip6_type) flows.take_ip(frame->bytes);
    }));
    flows.finish();
  }
  std::vector<std::string> notes;
  notes.reserve(unknown.size());
  for (const auto& [link_type, count] : unknown) {
    notes.push_back(
        fmt::format("packets whose link type, {}, is not Ethernet, loopback or IP, left out: {}",
                    pcap_datalink_val_to_description_or_dlt(link_type), count));
  }
  return notes;
}

}  // namespace freezeframe::formats
