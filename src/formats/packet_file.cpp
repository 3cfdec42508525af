#include "formats/packet_file.h"

#include <pcap/pcap.h>

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>
#include <memory>

#include "base/fail.h"

namespace freezeframe::formats {
namespace {

using boost::endian::endian_reverse;
using boost::endian::load_big_u32;

enum Block : std::uint32_t {
  interface = 1,
  old_packet = 2,
  simple_packet = 3,
  packet = 6,
  section = 0x0A0D'0D0A
};

constexpr std::uint32_t byte_order_magic = 0x1A2B'3C4D;
constexpr std::size_t block_overhead = 12;  // Its type, and its size before and after it.

tl::unexpected<Error> fail_at(std::uint64_t number, std::string_view why) {
  return fail(ErrorCode::invalid,
              "packet {}: the file is cut short or damaged here; `editcap IN OUT` keeps the "
              "packets before it ({})",
              number, why);
}

Result<> read_pcap(ByteSpan file, const EachPacket& each) {
  FILE* stream = fmemopen(const_cast<std::uint8_t*>(file.data()), file.size(), "rb");
  if (stream == nullptr) return fail(ErrorCode::failed, "there is no memory to read it");
  std::array<char, PCAP_ERRBUF_SIZE> error{};
  const std::unique_ptr<pcap_t, decltype(&pcap_close)> capture(
      pcap_fopen_offline_with_tstamp_precision(stream, PCAP_TSTAMP_PRECISION_NANO, error.data()),
      pcap_close);  // It closes the stream.
  if (!capture) {
    std::fclose(stream);
    return fail(ErrorCode::invalid, "it is not a sound pcap file: {}", error.data());
  }
  pcap_pkthdr* header = nullptr;
  const std::uint8_t* frame = nullptr;
  for (std::uint64_t number = 1;; ++number) {
    const int status = pcap_next_ex(capture.get(), &header, &frame);
    if (status == PCAP_ERROR_BREAK) return {};
    if (status != 1) return fail_at(number, pcap_geterr(capture.get()));
    each(pcap_datalink(capture.get()), {frame, header->caplen},
         Instant{std::chrono::seconds(static_cast<std::uint32_t>(header->ts.tv_sec)) +
                 Duration(header->ts.tv_usec)});
  }
}

struct Interface {
  int link_type = 0;
  std::uint8_t resolution = 6;  // A tick is 10^-n s; or with the highest bit, 2^-n s.
  std::int64_t offset = 0;      // In seconds.

  Instant time_of(std::uint64_t ticks) const {
    __extension__ using Wide = __int128;
    constexpr Wide second = 1'000'000'000;
    Wide nanos = ticks * second;
    for (int n = resolution & 0x7F; n > 0; --n) nanos = resolution < 0x80 ? nanos / 10 : nanos / 2;
    nanos += offset * second;
    return Instant{
        Duration(nanos > 0 && nanos < second << 32 ? static_cast<std::int64_t>(nanos) : 0)};
  }
};

// libpcap refuses a pcapng whose interfaces or sections differ in link type, snapshot length or
// byte order, as those of `mergecap` and of a capture on several interfaces do.
Result<> read_pcapng(ByteSpan file, const EachPacket& each) {
  std::vector<Interface> interfaces;  // Of the section.
  bool big = false;
  const auto word = [&](std::size_t at) {
    return big ? load_big_u32(&file[at]) : endian_reverse(load_big_u32(&file[at]));
  };
  const auto first_half = [&](std::size_t at) { return big ? word(at) >> 16 : word(at) & 0xFFFF; };
  const auto read_interface = [&](std::size_t end) {
    constexpr unsigned resolution_option = 9;
    constexpr unsigned offset_option = 14;
    Interface described{static_cast<int>(first_half(8))};
    for (std::size_t at = 16; at + 8 <= end; at += 4 + (first_half(at + 2) + 3) / 4 * 4) {
      if (first_half(at) == resolution_option) described.resolution = file[at + 4];
      if (first_half(at) != offset_option || at + 12 > end) continue;
      const std::int64_t offset = boost::endian::load_big_s64(&file[at + 4]);
      described.offset = big ? offset : endian_reverse(offset);
    }
    return described;
  };
  for (std::uint64_t number = 1; !file.empty(); file = file.subspan(word(4))) {
    if (file.size() < block_overhead) return fail_at(number, "it ends in a block's header");
    const std::uint32_t type = word(0);
    if (type == section) {
      big = load_big_u32(&file[8]) == byte_order_magic;
      if (word(8) != byte_order_magic) return fail_at(number, "a section gives no byte order");
      interfaces.clear();
    }
    const std::size_t size = word(4);
    if (size < block_overhead || size > file.size() || word(size - 4) != size)
      return fail_at(number, "a block does not end where it says");
    if (type == interface) interfaces.push_back(read_interface(size - 4));
    if (type != packet && type != old_packet && type != simple_packet) continue;

    const bool simple = type == simple_packet;
    const std::size_t start = simple ? 12 : 28;
    if (size < start + 4) return fail_at(number, "its block is too small");
    const std::size_t room = size - start - 4;
    const std::size_t captured = simple ? std::min<std::size_t>(word(8), room) : word(20);
    const std::size_t link = simple ? 0 : type == packet ? word(8) : first_half(8);
    if (captured > room) return fail_at(number, "it is longer than its block");
    if (link >= interfaces.size()) return fail_at(number, "its interface is not described");
    each(interfaces[link].link_type, file.subspan(start, captured),
         simple ? Instant() : interfaces[link].time_of(std::uint64_t{word(12)} << 32 | word(16)));
    ++number;
  }
  return {};
}

}  // namespace

bool is_packet_capture(ByteSpan file) {
  if (file.size() < 4) return false;
  const std::uint32_t magic = load_big_u32(file.data());
  return std::ranges::any_of(
      std::array<std::uint32_t, 4>{section, 0xA1B2'C3D4, 0xA1B2'3C4D, 0xA1B2'CD34},
      [&](std::uint32_t known) { return magic == known || magic == endian_reverse(known); });
}

Result<> read_packets(ByteSpan file, const EachPacket& each) {
  return load_big_u32(file.data()) == section ? read_pcapng(file, each) : read_pcap(file, each);
}

}  // namespace freezeframe::formats
