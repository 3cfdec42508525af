// Hears the frames of one EtherType on a network interface. The kernel writes them into memory that
// it shares with this process, so reading them takes no system call.
#pragma once

#include <linux/if_packet.h>

#include <memory>
#include <optional>

#include "freezeframe/records.h"
#include "runtime/descriptor.h"

namespace freezeframe::devices {

// One that hears nothing yet. If the process may not have one, the error says how to allow it.
Result<Descriptor> open_packet_socket();

Result<int> find_interface(const std::string& name);

class PacketRing {
 public:
  // The kernel hands over a block once it is full, or a millisecond old.
  static constexpr std::size_t blocks = 4096;

  // This and the destructor take tens of milliseconds.
  static Result<std::unique_ptr<PacketRing>> open(std::uint16_t ether_type, std::size_t block_size);
  ~PacketRing();

  // Call it now and then, since an interface may come late, or be made again.
  Result<> attach(const std::string& interface);

  bool has_block() const {
    return (__atomic_load_n(&next_block().block_status, __ATOMIC_ACQUIRE) & TP_STATUS_USER) != 0;
  }

  // Gives `each` the frames of that block, with when they came by the wall clock.
  template <class Each>
  void read_block(Each each) {
    tpacket_hdr_v1& head = next_block();
    const std::uint8_t* at = memory_ + next_ * block_size_ + head.offset_to_first_pkt;
    for (std::uint32_t left = head.num_pkts; left > 0; --left) {
      const auto& packet = *reinterpret_cast<const tpacket3_hdr*>(at);
      // Another core wrote the next frame, which is likely to be as long as this one.
      const std::uint8_t* next = at + packet.tp_next_offset;
      const std::ptrdiff_t length = std::min(next - at, memory_ + blocks * block_size_ - next);
      for (std::ptrdiff_t line = 0; line < length; line += 64) __builtin_prefetch(next + line);
      each(ByteSpan(at + packet.tp_mac, packet.tp_snaplen),
           Instant{std::chrono::seconds(packet.tp_sec) + Duration(packet.tp_nsec)});
      at = next;
    }
    head.num_pkts = 0;
    __atomic_store_n(&head.block_status, TP_STATUS_KERNEL, __ATOMIC_RELEASE);
    next_ = (next_ + 1) % blocks;
  }

  // If frames are still to be read, an instant of the wall clock before the first of them came.
  std::optional<Instant> unread_from() const;

  // Frames that found the ring full, since the last call.
  std::uint64_t take_drops();

 private:
  PacketRing() = default;

  tpacket_hdr_v1& next_block() const {
    return reinterpret_cast<tpacket_block_desc*>(memory_ + next_ * block_size_)->hdr.bh1;
  }

  Descriptor socket_;
  std::uint8_t* memory_ = nullptr;
  std::size_t block_size_ = 0;
  std::size_t next_ = 0;
  int interface_ = 0;
};

}  // namespace freezeframe::devices
