#include "formats/packets.h"

#include <boost/endian/conversion.hpp>
#include <map>
#include <optional>

#include "base/bytes.h"
#include "base/fail.h"
#include "formats/characters.h"

namespace freezeframe::formats {
namespace {

using boost::endian::load_big_u16;
using boost::endian::load_big_u32;

constexpr std::uint32_t pcap_micros = 0xA1B2'C3D4;
constexpr std::uint32_t pcap_nanos = 0xA1B2'3C4D;
constexpr std::uint32_t pcapng_section = 0x0A0D'0D0A;
constexpr std::uint32_t pcapng_order = 0x1A2B'3C4D;
constexpr std::uint8_t tcp = 6;
constexpr std::uint8_t udp = 17;

// Segments that may wait for an earlier one, before that is taken to be missing from the capture.
constexpr std::size_t early_segments_max = 4096;

bool is_pcap_magic(std::uint32_t word) { return word == pcap_micros || word == pcap_nanos; }

ByteSpan after(ByteSpan bytes, std::size_t size) {
  return bytes.subspan(std::min(size, bytes.size()));
}
ByteSpan up_to(ByteSpan bytes, std::size_t size) {
  return bytes.first(std::min(size, bytes.size()));
}

// The IP packet inside a frame; or nothing, if it holds something else.
Result<ByteSpan> strip_link(std::uint32_t link_type, ByteSpan frame) {
  std::size_t type_at = 12;
  std::size_t size = 14;
  switch (link_type) {
    case 0:  // Loopback.
    case 108:
      return after(frame, 4);
    case 101:  // Bare IP.
    case 228:
    case 229:
      return frame;
    case 113:  // Linux's cooked captures.
      type_at = 14;
      size = 16;
      break;
    case 276:
      type_at = 0;
      size = 20;
      break;
    case 1:
      break;
    default:
      return fail(ErrorCode::invalid, "its link type, {}, is not Ethernet, loopback or IP",
                  link_type);
  }
  for (; size <= frame.size(); type_at = size + 2, size += 4) {
    const unsigned type = load_big_u16(&frame[type_at]);
    if (type == 0x0800 || type == 0x86DD) return after(frame, size);
    if (type != 0x8100 && type != 0x88A8) break;  // Those are VLAN tags.
  }
  return ByteSpan();
}

class Flows {
 public:
  explicit Flows(const std::function<void(const Payload&)>& each) : each_(each) {}

  void take_ip(ByteSpan packet) {
    if (packet.size() >= 20 && packet[0] >> 4 == 4) {
      const std::size_t size = load_big_u16(&packet[2]);  // Zero if the card was to cut it up.
      const ByteSpan body = after(size == 0 ? packet : up_to(packet, size), 4 * (packet[0] & 0x0F));
      const std::string_view addresses = as_text(packet.subspan(12, 8));
      const unsigned fragment = load_big_u16(&packet[6]) & 0x3FFF;
      if (fragment == 0) return take_segment(addresses, packet[9], body);
      take_fragment(addresses, packet[9], load_big_u16(&packet[4]), fragment, body);
    } else if (packet.size() >= 40 && packet[0] >> 4 == 6) {
      take_segment(as_text(packet.subspan(8, 32)), packet[6],
                   up_to(after(packet, 40), load_big_u16(&packet[4])));
    }
  }

  void finish() {
    for (auto& [key, flow] : flows_) close(flow);
  }

 private:
  struct Flow {
    std::size_t number = 0;
    std::string_view sender;
    std::optional<std::int64_t> next;  // The sequence number expected, which here never wraps.
    std::multimap<std::int64_t, Bytes> early;
  };

  struct Datagram {
    std::map<std::size_t, ByteSpan> pieces;
    std::size_t bytes = 0;
    std::optional<std::size_t> size;
  };

  // A configuration frame is often larger than one packet.
  void take_fragment(std::string_view addresses, std::uint8_t protocol, unsigned id,
                     unsigned fragment, ByteSpan body) {
    const auto entry = datagrams_.try_emplace({addresses, id}).first;
    Datagram& datagram = entry->second;
    const std::size_t offset = 8 * (fragment & 0x1FFF);
    if (datagram.pieces.contains(offset)) datagram = {};  // The id has come round again.
    datagram.pieces[offset] = body;
    datagram.bytes += body.size();
    if ((fragment & 0x2000) == 0) datagram.size = offset + body.size();
    if (datagram.bytes != datagram.size) return;
    Bytes whole;
    for (const auto& [start, piece] : datagram.pieces)
      whole.insert(whole.end(), piece.begin(), piece.end());
    datagrams_.erase(entry);
    take_segment(addresses, protocol, whole);
  }

  void take_segment(std::string_view addresses, std::uint8_t protocol, ByteSpan segment) {
    if ((protocol != tcp && protocol != udp) || segment.size() < (protocol == tcp ? 20 : 8)) return;
    const std::tuple key(addresses, protocol, load_big_u32(segment.data()));
    Flow& flow =
        flows_.try_emplace(key, Flow{flows_.size(), addresses.substr(0, addresses.size() / 2)})
            .first->second;
    if (protocol == udp) return each_({flow.number, flow.sender, after(segment, 8), true});

    const bool syn = (segment[13] & 0x02) != 0;
    const std::uint32_t sequence = load_big_u32(&segment[4]) + (syn ? 1 : 0);
    if (syn) close(flow);
    const ByteSpan bytes = after(segment, 4 * (segment[12] >> 4));
    if (bytes.empty() && !syn) return;
    const std::int64_t next = flow.next.value_or(sequence);
    const std::int64_t position =
        next + static_cast<std::int32_t>(sequence - static_cast<std::uint32_t>(next));
    flow.next = next;
    flow.early.emplace(position, Bytes(bytes.begin(), bytes.end()));
    drain(flow, early_segments_max);
  }

  void drain(Flow& flow, std::size_t kept_max) {
    for (; !flow.early.empty(); flow.early.erase(flow.early.begin())) {
      const auto& [position, bytes] = *flow.early.begin();
      if (position > flow.next) {
        if (flow.early.size() <= kept_max) return;
        each_({flow.number, flow.sender, {}, true});
        flow.next = position;
      }
      const std::int64_t next = flow.next.value_or(position);
      const ByteSpan fresh = after(bytes, next - position);
      flow.next = next + fresh.size();
      each_({flow.number, flow.sender, fresh});
    }
  }

  void close(Flow& flow) {
    drain(flow, 0);
    flow.next.reset();
    each_({flow.number, flow.sender, {}, true});
  }

  const std::function<void(const Payload&)>& each_;
  std::map<std::tuple<std::string_view, std::uint8_t, std::uint32_t>, Flow> flows_;
  std::map<std::pair<std::string_view, unsigned>, Datagram> datagrams_;
};

class CaptureFile {
 public:
  CaptureFile(ByteSpan file, Flows& flows) : rest_(file), flows_(flows) {}

  Result<> read_pcap() {
    big_endian_ = is_pcap_magic(load_big_u32(rest_.data()));
    const std::uint32_t link_type = word(TRY(take(24)), 20) & 0xFFFF;
    while (!rest_.empty()) {
      const std::size_t size = word(TRY(take(16)), 8);
      TRY(take_frame(link_type, TRY(take(size))));
    }
    return {};
  }

  Result<> read_pcapng() {
    std::vector<std::uint32_t> link_types;
    while (!rest_.empty()) {
      if (rest_.size() < 12) return damaged();
      const std::uint32_t type = word(rest_, 0);
      if (type == pcapng_section) {
        big_endian_ = load_big_u32(&rest_[8]) == pcapng_order;
        link_types.clear();
      }
      const ByteSpan block = TRY(take(word(rest_, 4)));
      if (block.size() < 12) return damaged();
      if (type == 1)
        link_types.push_back(big_endian_ ? word(block, 8) >> 16 : word(block, 8) & 0xFFFF);
      if (type == 3 && !link_types.empty())
        TRY(take_frame(link_types[0], up_to(after(block, 12), word(block, 8))));
      if (type != 6) continue;
      if (block.size() < 32 || word(block, 8) >= link_types.size()) return damaged();
      TRY(take_frame(link_types[word(block, 8)], up_to(after(block, 28), word(block, 20))));
    }
    return {};
  }

 private:
  std::uint32_t word(ByteSpan bytes, std::size_t offset) const {
    return big_endian_ ? load_big_u32(&bytes[offset]) : load<std::uint32_t>(&bytes[offset]);
  }

  Result<ByteSpan> take(std::size_t size) {
    if (size > rest_.size()) return damaged();
    return std::exchange(rest_, rest_.subspan(size)).first(size);
  }

  Result<> take_frame(std::uint32_t link_type, ByteSpan frame) {
    flows_.take_ip(TRY(strip_link(link_type, frame)));
    ++packets_;
    return {};
  }

  tl::unexpected<Error> damaged() const {
    return fail(ErrorCode::invalid,
                "packet {}: the file is cut short or damaged here; `editcap IN OUT` keeps the "
                "packets before it",
                packets_ + 1);
  }

  ByteSpan rest_;
  Flows& flows_;
  bool big_endian_ = false;
  std::uint64_t packets_ = 0;
};

}  // namespace

bool is_packet_capture(ByteSpan file) {
  if (file.size() < 4) return false;
  const std::uint32_t magic = load_big_u32(file.data());
  return magic == pcapng_section || is_pcap_magic(magic) ||
         is_pcap_magic(boost::endian::endian_reverse(magic));
}

Result<> read_payloads(ByteSpan file, const std::function<void(const Payload&)>& each) {
  if (!is_packet_capture(file)) return fail(ErrorCode::invalid, "it is not a pcap or pcapng file");
  Flows flows(each);
  CaptureFile capture(file, flows);
  TRY(load_big_u32(file.data()) == pcapng_section ? capture.read_pcapng() : capture.read_pcap());
  flows.finish();
  return {};
}

}  // namespace freezeframe::formats
