#include "devices/bus/packet_ring.h"

#include <arpa/inet.h>
#include <linux/filter.h>
#include <linux/if_ether.h>
#include <net/if.h>
#include <sys/mman.h>

#include <array>

namespace freezeframe::devices {
namespace {

template <class Value>
Result<> set_option(const Descriptor& socket, int level, int name, const Value& value) {
  if (::setsockopt(socket.get(), level, name, &value, sizeof value) == 0) return {};
  return fail_errno("set up", "a packet socket");
}

// The kernel has taken off one VLAN tag. What lies behind another, or HSR's, is sorted out later.
Result<> keep_only(const Descriptor& socket, std::uint16_t ether_type) {
  std::array<sock_filter, 7> program{{{BPF_LD | BPF_H | BPF_ABS, 0, 0, 2 * ETH_ALEN},
                                      {BPF_JMP | BPF_JEQ, 4, 0, ether_type},
                                      {BPF_JMP | BPF_JEQ, 3, 0, ETH_P_8021Q},
                                      {BPF_JMP | BPF_JEQ, 2, 0, ETH_P_8021AD},
                                      {BPF_JMP | BPF_JEQ, 1, 0, ETH_P_HSR},
                                      {BPF_RET, 0, 0, 0},
                                      {BPF_RET, 0, 0, UINT16_MAX}}};
  return set_option(socket, SOL_SOCKET, SO_ATTACH_FILTER,
                    sock_fprog{program.size(), program.data()});
}

}  // namespace

Result<Descriptor> open_packet_socket() {
  Descriptor socket(::socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0));
  if (socket) return socket;
  if (errno != EPERM && errno != EAFNOSUPPORT) return fail_errno("open", "a packet socket");
  return fail(ErrorCode::denied,
              "Ethernet frames need the capability CAP_NET_RAW: run it as root, or give it that as "
              "docs/substations.md shows");
}

Result<int> find_interface(const std::string& name) {
  if (const unsigned index = ::if_nametoindex(name.c_str())) return static_cast<int>(index);
  return fail(ErrorCode::not_found, "there is no interface '{}'; `ip link` lists them", name);
}

Result<std::unique_ptr<PacketRing>> PacketRing::open(std::uint16_t ether_type,
                                                     std::size_t block_size) {
  std::unique_ptr<PacketRing> ring(new PacketRing());
  const Descriptor& socket = ring->socket_ = TRY(open_packet_socket());
  ring->block_size_ = block_size;
  TRY(keep_only(socket, ether_type));
  TRY(set_option(socket, SOL_PACKET, PACKET_VERSION, int{TPACKET_V3}));
  const auto size = static_cast<unsigned>(block_size);
  TRY(set_option(socket, SOL_PACKET, PACKET_RX_RING,
                 tpacket_req3{.tp_block_size = size,
                              .tp_block_nr = blocks,
                              .tp_frame_size = size,
                              .tp_frame_nr = blocks,
                              .tp_retire_blk_tov = 1}));
  void* memory =
      ::mmap(nullptr, blocks * block_size, PROT_READ | PROT_WRITE, MAP_SHARED, socket.get(), 0);
  if (memory == MAP_FAILED) return fail_errno("map", "a packet socket");
  ring->memory_ = static_cast<std::uint8_t*>(memory);
  return ring;
}

PacketRing::~PacketRing() {
  if (memory_ != nullptr) ::munmap(memory_, blocks * block_size_);
}

// A stream may go to any address, and a mirror port shows those of other hosts too.
Result<> PacketRing::attach(const std::string& interface) {
  const int index = TRY(find_interface(interface));
  if (index == interface_) return {};
  const sockaddr_ll address{
      .sll_family = AF_PACKET, .sll_protocol = htons(ETH_P_ALL), .sll_ifindex = index};
  if (::bind(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0)
    return fail_errno("listen on", interface);
  TRY(set_option(socket_, SOL_PACKET, PACKET_ADD_MEMBERSHIP,
                 packet_mreq{.mr_ifindex = index, .mr_type = PACKET_MR_PROMISC}));
  interface_ = index;
  return {};
}

std::optional<Instant> PacketRing::unread_from() const {
  const tpacket_hdr_v1& head = next_block();
  if (__atomic_load_n(&head.num_pkts, __ATOMIC_ACQUIRE) == 0) return std::nullopt;
  return Instant{std::chrono::seconds(head.ts_first_pkt.ts_sec) +
                 Duration(head.ts_first_pkt.ts_nsec)};
}

std::uint64_t PacketRing::take_drops() {
  tpacket_stats_v3 counts{};
  socklen_t size = sizeof counts;
  ::getsockopt(socket_.get(), SOL_PACKET, PACKET_STATISTICS, &counts, &size);
  return counts.tp_drops;
}

}  // namespace freezeframe::devices
