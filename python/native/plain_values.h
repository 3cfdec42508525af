// Packs one record's values straight from a dict. NumPy takes far longer over one row.
#pragma once

#include "binding.h"

namespace freezeframe::python {

class PlainValues {
 public:
  PlainValues() = default;
  explicit PlainValues(const std::vector<Channel>& channels);

  // False unless `values` is a dict with just these channels, each a float, int, bool, str or bytes
  // that plainly fits. channels.py converts or refuses all the rest.
  bool pack(py::handle values, std::string& out) const;

 private:
  std::vector<std::pair<py::str, Field>> channels_;
};

}  // namespace freezeframe::python
