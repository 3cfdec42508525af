// A source that offers nothing, and stands for records whose sensors are still being taken on.
// As those would, it holds no seal while a rival is watched, since the frontier must move to show
// that the rival is alive.
#pragma once

#include "freezeframe/offer.h"

namespace freezeframe::gateway {

class Withheld : public Source {};

}  // namespace freezeframe::gateway
