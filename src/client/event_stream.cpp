#include "client/event_walk.h"

namespace freezeframe {

class EventStream::Impl : public reads::EventWalk {
 public:
  using EventWalk::EventWalk;
};

EventStream::EventStream(Reader& reader, Instant from, std::vector<std::string> conditions,
                         ReadOptions options)
    : impl_(std::make_unique<Impl>(reader, from, std::move(conditions), std::move(options),
                                   Impl::Manner::following)) {}

EventStream::~EventStream() = default;

Instant EventStream::position() const { return impl_->position(); }

Result<Instant> EventStream::stable() const { return impl_->stable(); }

Result<> EventStream::read_to(Instant to, const Each& each) { return impl_->read_to(to, each); }

}  // namespace freezeframe
