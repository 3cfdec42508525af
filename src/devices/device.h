// Turns one device's frames into offers, once the gateway has taken on its sensors.
#pragma once

#include "devices/link.h"
#include "devices/measurement.h"
#include "freezeframe/offer.h"

namespace freezeframe::devices {

// Offers on their way to an intake, with the memory for their values.
class Offers {
 public:
  void open(Intake& intake, Instant now);

  // Gives room for `size` bytes of values, to be filled before the next call.
  std::pair<Offer&, std::uint8_t*> add(std::size_t size, Instant arrival);
  void flush();

 private:
  Intake* intake_ = nullptr;
  Instant now_;
  std::vector<Offer> offers_;
  Bytes values_ = Bytes(values_size_max);
  std::size_t used_ = 0;
};

// Where one configuration's records go.
struct Admission {
  struct Target {
    SensorId sensor{};
    std::size_t values_size = 0;
    bool counted = false;  // Its sequence numbers count reports; otherwise they are its times.
  };

  c37::ConfigPtr config;
  std::vector<Target> targets;  // One for each PMU.
  Instant from;                 // Frames that arrived earlier are stamped behind the frontier.
};

class Device : public c37::StreamDecoder::Listener {
 public:
  Device(DeviceSettings settings, Offers& offers)
      : settings(std::move(settings)), offers_(offers) {}

  void on_config(const c37::ConfigPtr& config) override;
  void on_data(const c37::Frame& frame, Instant arrival) override;

  // Whether its configuration is known, and has not been admitted.
  bool wants_admission() const { return config && config != admission_.config; }

  // Ignored if the configuration has changed again.
  void admit(Admission admission);

  // Offers the frames that waited for admission, if it has come. Otherwise gives the arrival of the
  // first of them.
  std::optional<Instant> offer_waiting();

  const DeviceSettings settings;
  std::unique_ptr<Link> link;
  c37::ConfigPtr config;
  Measurement measurement;  // Of the frames before its first admission.
  std::uint64_t frames = 0;
  std::uint64_t unadmitted = 0;  // Frames dropped after a change, for want of a sensor.

 private:
  void offer(const c37::Frame& frame, Instant arrival);

  Offers& offers_;
  Admission admission_;
  c37::HeldFrames waiting_{8 << 20};
};

}  // namespace freezeframe::devices
