// The entries of `HeldFiles`, and what a later run makes of them.
#pragma once

#include <map>

#include "client/doubt_tag.h"
#include "devices/link.h"

namespace freezeframe::devices {

// These are stored, so new fields go at the end.
struct StoredSender {
  std::string device;  // Its label.
  std::string host;
  std::optional<std::uint16_t> stream;
  std::optional<c37::StreamConfig> config;
  bool lacks_config3 = false;
  // Only in `configurations`: frames in this span may be read by it, with no other to follow them.
  std::optional<DoubtedSpan> unconfirmed;

  static StoredSender of(std::string device, const Link::Sender& sender);
  Link::Sender sender() const;
};

struct StoredFrame {
  std::uint8_t version = 0;
  std::uint32_t second = 0;
  std::uint8_t quality = 0;
  std::uint32_t fraction = 0;
  Bytes body;
  Instant arrival;
  bool interrupted = false;

  static StoredFrame of(const c37::HeldFrames::Held& held);
};

struct HeldEntry {
  std::uint64_t run = 0;  // A run numbers each device's frames from 0.
  std::string device;
  std::uint64_t settled = 0;           // Those before this number are not needed.
  std::optional<StoredSender> sender;  // Of these, and of the later ones in the file.
  std::uint64_t first = 0;
  std::vector<StoredFrame> frames;
  Now written;
  ArrivalClock::Setting clock;  // That timed their arrivals.
};

// The frames that still waited as their runs ended.
class HeldRemains {
 public:
  struct OfDevice {
    Link::Sender sender;
    std::deque<c37::HeldFrames::Held> frames;
    std::uint64_t left_out = 0;  // Earlier ones, of another sender or configuration.
  };

  // For `EntryFile::take_up`.
  std::optional<Instant> add(ByteSpan bytes, const ArrivalClock& clock);
  void end_file();

  // By label.
  std::map<std::string, OfDevice> take();

 private:
  using SenderPtr = std::shared_ptr<const Link::Sender>;

  struct Series {
    std::uint64_t settled = 0;
    SenderPtr sender;  // In the file that is being read.
    std::map<std::uint64_t, std::pair<SenderPtr, StoredFrame>> frames;
  };

  std::map<std::pair<std::string, std::uint64_t>, Series> series_;  // By device and run.
};

}  // namespace freezeframe::devices
